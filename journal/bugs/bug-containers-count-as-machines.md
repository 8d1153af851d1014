# Two containers on one machine could hold both copies

**Found by** a model's review of the documents, which warned of it.

**Cause.** A node's machine was its host name, and each container has its own.

**Fix.** A node that is given no `--host` also registers a hash of the kernel's boot id. Nodes with the same name or the same kernel are on one
machine. If a restart shows that two holders were on one machine all along, their partition stops counting them as apart.

**Tests.** `Safety.ContainersThatShareAKernelAreOneMachine` and `Safety.TheLossOfHoldersThatTurnOutToShareAMachineIsCounted`.

**Cost.** A field in etcd's records. Namespaces that play separate machines, and virtual machines that were cloned while running, need `--host`.
