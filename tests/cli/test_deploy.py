"""The recipes in deploy/, run in namespaces that stand in for machines and containers."""

import os
import re
import shlex
import subprocess
from pathlib import Path

import pytest
import yaml

from .conftest import PATIENCE, PROGRAM, ROOT, environment

# Machines m1 to m3 share a bridge with m9, where the script runs. Nothing else is in reach.
NETWORK = """
mount -t tmpfs tmpfs /run && mount -t tmpfs tmpfs /dev/shm && ip link set lo up
ip link add lan type bridge && ip address add 198.18.0.9/24 dev lan && ip link set lan up
for n in 1 2 3 9; do echo 198.18.0.$n m$n; done > hosts && mount --bind hosts /etc/hosts
for n in 1 2 3; do
  ip netns add m$n && ip link add v$n type veth peer name eth0 netns m$n
  ip link set v$n master lan up
  nsenter --net=/run/netns/m$n sh -c \
    "ip link set lo up && ip address add 198.18.0.$n/24 dev eth0 && ip link set eth0 up"
done
ready() { until grep -qs ^ready "$1"; do sleep 0.05; done; }
"""


@pytest.fixture
def isolated(tmp_path):
    unshare = ["unshare", "--map-root-user", "--net", "--mount-proc", "--pid", "--kill-child"]
    if subprocess.run([*unshare, "true"], check=False).returncode != 0:
        pytest.skip("this user cannot make namespaces")

    def run(script):
        done = subprocess.run(
            [*unshare, "bash", "-ec", NETWORK + script],
            cwd=tmp_path,
            env=environment({"PATH": f"{tmp_path}:{Path(PROGRAM).parent}:{os.environ['PATH']}"}),
            capture_output=True,
            text=True,
            timeout=PATIENCE,
            check=False,
        )
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    return run


def resource(name, kind):
    resources = yaml.safe_load_all((ROOT / "deploy/kubernetes" / name).read_text())
    return next(each for each in resources if each["kind"] == kind)


def manifest(name, kind):
    spec = resource(name, kind)["spec"]
    return spec.get("template", {"spec": spec})["spec"]


def container(spec, machine, network, args=None, mounts=True, **overrides):
    """The command line of a container, as the kubelet of that machine would run it."""
    fields = {"spec.nodeName": f"m{machine}", "status.hostIP": f"198.18.0.{machine}"}
    env = resource("daemonset.yaml", "ConfigMap")["data"] if "envFrom" in spec else {}
    for each in spec.get("env", []):
        value = each.get("value") or fields[each["valueFrom"]["fieldRef"]["fieldPath"]]
        env[each["name"]] = re.sub(r"\$\((\w+)\)", lambda match: env[match[1]], value)
    env |= {"LEASEHOLD_SECRET_FILE": "secret", **overrides}
    if "LEASEHOLD_CONFIG" in env:
        assert env["LEASEHOLD_CONFIG"] in [mount["mountPath"] for mount in spec["volumeMounts"]]
        env["LEASEHOLD_CONFIG"] = f"m{machine}.toml"
    script = "hostname pod && mount -t tmpfs tmpfs /dev/shm"
    for mount in spec.get("volumeMounts", []):
        if mounts and mount["name"] == "shared":
            path, mode = mount["mountPath"], "ro" if mount.get("readOnly") else "rw"
            script += f" && mkdir -p {path} /run/m{machine}"
            script += f" && mount --bind -o {mode} /run/m{machine} {path}"
    return shlex.join(
        ["nsenter", f"--net=/run/netns/m{network}", "unshare", "--mount", "--uts", "env"]
        + [f"{name}={value}" for name, value in env.items()]
        + ["sh", "-c", script + ' && exec leasehold "$@"', "sh", *(args or spec["args"])]
    )


def test_a_pod_reaches_the_daemonsets_node_on_its_machine_by_shared_memory(isolated):
    (node,) = manifest("daemonset.yaml", "DaemonSet")["containers"]
    (init,) = manifest("daemonset.yaml", "Job")["containers"]
    pod = manifest("client.yaml", "Pod")
    (job,) = pod["containers"]
    small = {"LEASEHOLD_MEMORY": "16MiB", "LEASEHOLD_ETCD": "http://m9:2379"}
    first, second = (container(node, n, n, **small) for n in (1, 2))
    output = isolated(f"""
        openssl rand -hex 32 > secret
        echo 'rack = "r1"' > m1.toml; touch m2.toml
        etcd --data-dir /run/etcd --listen-client-urls http://198.18.0.9:2379 \
          --listen-peer-urls http://127.0.0.1:2380 --advertise-client-urls http://m9:2379 2> etcd &
        {first} > first & first=$!
        {second} > second &
        {container(init, 2, 2, LEASEHOLD_ETCD="http://m9:2379")}
        ready first; ready second
        {container(job, 1, 3)}
        {container(job, 1, 3, mounts=False)}
        {container(job, 1, 3, ["put", "key", "--value", "survived"])}
        kill -KILL $first; wait $first || true
        {first} > again & ready again
        {container(job, 1, 3, ["get", "key"])}
        echo " beside $(ls /run/m1 | grep -c leasehold) socket"
        {container(job, 1, 3, ["stat"])}
    """)
    assert "198.18.0.1:7400 shm\n" in output
    assert "198.18.0.2:7400 tcp (" in output
    assert re.search(r"0\.1:7400 tcp \(.*another network namespace.*mount its /dev/shm/", output)
    assert "survived beside 1 socket\n" in output
    assert sorted(re.findall(r":7400 +[0-9a-f]{16} +(\S+)", output)) == ["m2", "r1/m1"]


SRUN = """#!/bin/bash
while [[ $1 == -* ]]; do shift; done
trap 'kill $(jobs -p); wait' TERM
for name in m1 m2; do
  SLURMD_NODENAME=$name nsenter --net=/run/netns/$name \
    unshare --uts sh -c 'hostname $SLURMD_NODENAME && exec "$@"' sh "$@" &
done
wait
"""


def slurm_job(folder, srun, hurried=False, **tools):
    tools |= {"srun": srun, "scontrol": "#!/bin/sh\necho m1; echo m2"}
    if hurried:
        tools["sleep"] = "#!/bin/sh\nexec /bin/sleep 0.05"
    for name, text in tools.items():
        (folder / name).write_text(text)
        (folder / name).chmod(0o755)
    variables = "SLURM_JOB_ID=1 SLURM_JOB_NODELIST=m SLURMD_NODENAME=m1 SLURM_CPUS_ON_NODE=2"
    return f"env {variables} nsenter --net=/run/netns/m1 {ROOT}/deploy/slurm.sh"


def test_a_slurm_job_ends_if_a_machine_never_runs_its_node(isolated, tmp_path):
    job = slurm_job(tmp_path, SRUN.replace("m1 m2", "m1"), hurried=True)
    output = isolated(f"{job} 16MiB true 2>&1 || echo code $?")
    assert re.search("m2: its task has not begun.*did not start.*code 1", output, re.S)


def test_a_slurm_job_ends_if_a_node_dies_unreported(isolated, tmp_path):
    dies = "if [[ $name$1 == m2bash ]]; then echo starting m2; continue; fi\n  SLURMD"
    job = slurm_job(tmp_path, SRUN.replace("SLURMD", dies, 1), hurried=True)
    output = isolated(f"{job} 16MiB true 2>&1 || echo code $?")
    assert re.search("m2: its node has died.*did not start.*code 1", output, re.S)


def test_a_slurm_job_waits_for_a_machine_that_begins_late(isolated, tmp_path):
    late = "until [[ $name$1 != m2bash ]] || (($(grep -c ^starting */nodes.log) > 60)); do sleep 1"
    job = slurm_job(tmp_path, SRUN.replace("SLURMD", f"{late}; done\n  SLURMD", 1), hurried=True)
    isolated(f"{job} 16MiB leasehold put key --value x")


@pytest.mark.parametrize(
    ("switch", "said"), [("s$name", "Racks: 2. Any one"), ("s", "racks are not used")]
)
def test_a_slurm_job_takes_its_racks_from_the_switches(isolated, tmp_path, switch, said):
    srun = SRUN.replace("SLURMD", f"SLURM_TOPOLOGY_ADDR=top.{switch}.$name SLURMD", 1)
    job = f"SLURM_TOPOLOGY_ADDR_PATTERN=switch.switch.node {slurm_job(tmp_path, srun)}"
    assert said in isolated(f"{job} 16MiB leasehold stat 2>&1")


def test_a_slurm_jobs_certificate_suits_any_clock(isolated, tmp_path):
    isolated(f"""
        {slurm_job(tmp_path, SRUN)} 16MiB true
        for time in 1 4000000000; do openssl verify -attime $time -CAfile */cert */cert; done
    """)


def test_a_slurm_job_gets_a_cluster_and_leaves_nothing_behind(isolated, tmp_path):
    job = slurm_job(tmp_path, SRUN)
    output = isolated(f"""
        {job} 16MiB sh -c 'leasehold put key --value x && leasehold stat && exit 7' || echo code $?
        {job} lots true 2>&1 || echo code $?
        echo left: $(ls /dev/shm) $(cat /proc/*/comm | grep -E 'leasehold|etcd') $(ls */secret)
    """)
    assert re.search(r"all 2 +2 up +2 ", output)
    assert re.search(r"code 7\n.*'lots'.*did not start.*code 1\nleft:\n", output, re.S)


def test_a_slurm_jobs_nodes_outlast_the_warning_that_goes_to_every_step(isolated, tmp_path):
    (tmp_path / "warn").write_text("""
        for node in $(cat nodes); do kill -USR1 $node; kill -USR2 $node; done
        leasehold put key --value x --timeout 5s
    """)
    srun = SRUN.replace("&& exec", "&& echo $$ >>nodes && exec")
    isolated(f"{slurm_job(tmp_path, srun)} 16MiB sh -e warn")


def test_a_slurm_job_signals_the_tasks_of_its_srun(isolated, tmp_path):
    """A real srun would answer SIGTERM by killing them."""
    own_step = "[[ $1 == train ]] && { mkfifo told; kill -TERM $PPID; cat told; exit; }\nwhile"
    steps = r"printf '1.0 leasehold-nodes\n1.1 train\n1.batch batch\n'"
    tools = {"squeue": f"#!/bin/sh\n{steps}", "scancel": '#!/bin/sh\necho "$@" >told'}
    job = slurm_job(tmp_path, SRUN.replace("while", own_step, 1), **tools)
    assert "--signal TERM 1.1\n" in isolated(f"{job} 16MiB srun train")


def test_a_slurm_job_asks_no_machine_for_the_first_ones_processors(isolated, tmp_path):
    srun = SRUN.replace("while", "[[ $* == *--cpus-per-task=2* ]] && exit 1\nwhile", 1)
    isolated(f"{slurm_job(tmp_path, srun)} 16MiB leasehold put key --value x")
