# What a pod needs to use the cluster. Replace the container "job" with your own.
apiVersion: v1
kind: Pod
metadata:
  name: leasehold-client
spec:
  nodeSelector: {leasehold/cache: "true"}
  restartPolicy: Never
  securityContext: {runAsUser: 1000, runAsGroup: 1000, fsGroup: 1000}
  containers:
    - name: job
      image: leasehold
      imagePullPolicy: IfNotPresent
      args: [transports]
      env:
        # Tells the client which node is its own.
        - name: LEASEHOLD_HOST
          valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
        - name: HOST_IP
          valueFrom: {fieldRef: {fieldPath: status.hostIP}}
        - {name: LEASEHOLD_ADDRESS, value: "[$(HOST_IP)]:7400"}
        - {name: LEASEHOLD_SECRET_FILE, value: /etc/leasehold/secret}
      volumeMounts:
        - {name: shared, mountPath: /dev/shm/leasehold-pods, readOnly: true}
        - {name: secret, mountPath: /etc/leasehold, readOnly: true}
  volumes:
    - name: shared
      hostPath: {path: /dev/shm/leasehold-pods, type: DirectoryOrCreate}
    - name: secret
      secret: {secretName: leasehold, defaultMode: 0440}
