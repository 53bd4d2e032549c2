# One StatefulSet for each process

## The problem

The first manifest had one StatefulSet for each role. Reading it against the controller's rules, and imitating its restarts on real members, showed four faults.

- The rollback marker was in an `emptyDir`, which dies with its pod. So every rollout counted as a reboot. If another member died meanwhile, two sound members of three served nothing.
- Under `Parallel`, a rollout deletes the highest pod even while a lower one is down. Disruption budgets do not bind rollouts.
- One template serves all pods of a set, so each storage pod mounted all six keys, and the members shared one name. One stolen pod defeated every rule that needs two names.
- Storage pods had no zone and no anti-affinity, and a seventh changed the template and restarted the other six.

## Options

| for the keys | verdict |
|---|---|
| Keep one set, and mount a subdirectory by `subPathExpr`. | Rejected. Such a mount never sees a renewed secret, and every host still gets every key. |
| A driver that issues a certificate to each pod. | Rejected. It makes the example depend on another product. |
| One StatefulSet of one pod for each process, from a template with two words to fill in. | Chosen. It also gives each process its zone. |

The marker is now in the host's `/dev/shm`. A `DirectoryOrCreate` under `/run` would belong to root, and the image has no shell with which to change that. A `subPath` is made with its volume's mode, which here lets anyone write.

Updates are `OnDelete`, and `restart.sh` asks `meridian status` before each pod.

## What was checked

The commands of `deploy/README.md` ran against the API server, controller manager and scheduler of Kubernetes 1.34.3, with six imitated hosts in three zones.
All twelve pods were placed in their zones, with no two of a role on one host. `restart.sh` waited while a made-up status had no spare member, then replaced each pod once, and
a second run replaced none. There was no kubelet, so the mounts, the probes and `kubectl exec` have not been tried.
