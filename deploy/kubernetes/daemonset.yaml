# A node on each machine that is labelled leasehold/cache=true. See docs/operate/deploying.md.
apiVersion: v1
kind: ConfigMap
metadata:
  name: leasehold
data:
  LEASEHOLD_ETCD: "http://etcd-0.etcd:2379,http://etcd-1.etcd:2379,http://etcd-2.etcd:2379"
---
# Founds the cluster. Keep the finished Job: applying this file again would otherwise run it again.
apiVersion: batch/v1
kind: Job
metadata:
  name: leasehold-init
spec:
  # A refusal is final. It means that an older cluster's members are running.
  podFailurePolicy:
    rules:
      - {action: FailJob, onExitCodes: {operator: In, values: [2]}}
  template:
    spec:
      restartPolicy: Never
      nodeSelector: {leasehold/cache: "true"}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsUser: 7400, runAsGroup: 7400}
      containers:
        - name: init
          image: leasehold # A Job cannot be changed, so leave this one as it is in an upgrade.
          imagePullPolicy: IfNotPresent
          args: [init, --wait]
          envFrom: [{configMapRef: {name: leasehold}}]
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: leasehold
spec:
  selector:
    matchLabels: {app: leasehold}
  # A node is ready only once it has caught up, so this loses nothing. A new one may wait for a
  # member that is down: start that, or `leasehold forget` it.
  updateStrategy:
    type: RollingUpdate
    rollingUpdate: {maxUnavailable: 1}
  template:
    metadata:
      labels: {app: leasehold}
    spec:
      nodeSelector: {leasehold/cache: "true"}
      # The address then outlives the pod, and no bytes cross an overlay.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400}
      initContainers:
        - name: own-folder
          image: leasehold
          imagePullPolicy: IfNotPresent
          command: [chown, "7400:7400", /dev/shm/leasehold-pods]
          securityContext: {runAsUser: 0}
          volumeMounts:
            - {name: shared, mountPath: /dev/shm/leasehold-pods}
      containers:
        - name: node
          image: leasehold
          imagePullPolicy: IfNotPresent
          args: [serve]
          envFrom: [{configMapRef: {name: leasehold}}]
          env:
            - {name: LEASEHOLD_MEMORY, value: 400GiB}
            # The machine, not the pod. Otherwise both copies of an object could share one.
            - name: LEASEHOLD_HOST
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            # A pod cannot read its machine's labels. So this file, from the machine, has its rack.
            - {name: LEASEHOLD_CONFIG, value: /etc/leasehold-machine.toml}
            - name: HOST_IP
              valueFrom: {fieldRef: {fieldPath: status.hostIP}}
            - {name: LEASEHOLD_LISTEN, value: "[$(HOST_IP)]:7400"}
            - {name: LEASEHOLD_METRICS, value: "[$(HOST_IP)]:7401"}
            - {name: LEASEHOLD_SEGMENT, value: /dev/shm/leasehold-pods/segment}
            - {name: LEASEHOLD_SOCKET_DIR, value: /dev/shm/leasehold-pods}
            - {name: LEASEHOLD_SECRET_FILE, value: /etc/leasehold/secret}
          ports:
            - {name: cache, containerPort: 7400}
            - {name: metrics, containerPort: 7401}
          # The segment counts as the pod's memory, and metadata comes on top of LEASEHOLD_MEMORY.
          resources:
            requests: {cpu: "8", memory: 420Gi}
            limits: {memory: 420Gi}
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: shared, mountPath: /dev/shm/leasehold-pods}
            - {name: secret, mountPath: /etc/leasehold, readOnly: true}
            - {name: machine, mountPath: /etc/leasehold-machine.toml, readOnly: true}
      volumes:
        # On the machine, so that the objects outlive the pod and other pods can reach them.
        - name: shared
          hostPath: {path: /dev/shm/leasehold-pods, type: DirectoryOrCreate}
        - name: machine
          hostPath: {path: /var/lib/leasehold-machine.toml, type: FileOrCreate}
        - name: secret
          secret: {secretName: leasehold, defaultMode: 0440}
