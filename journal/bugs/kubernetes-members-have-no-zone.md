# kubernetes-members-have-no-zone: the Kubernetes files give members and relays no `--zone`

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Plain use

**How it showed.** Three members and three storage nodes ran with the manifests' own arguments, one of each to a zone.
`status` said "It is not known whether it can lose zone zone-a, zone-b or zone-c", and listed no member in any zone.
2 of 2 runs; control passed.
By reading, `InZone` and `member prefer --zones` then have nothing to go by, and `MeridianZoneNeeded` does not count members.

**Cause.** `deploy/kubernetes/member.yaml` and `relay.yaml` use ZONE only in `nodeSelector`. Proved for members: adding the flag passes.

**Fix.** Both files pass `--zone`.

**Cost.** 0.1.1 has no such flag. A cluster that upgrades from it keeps its StatefulSets, so it can still roll back, and adds the flag after finalizing.

**Test.** `TestEveryKubernetesProcessIsToldItsZone`. The scene passed on real processes.
