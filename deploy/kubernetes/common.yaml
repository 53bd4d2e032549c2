# What all processes share. deploy/README.md says how to add each process, and how to found the cluster.
#
# The services are headless: clients and peers call each pod by name, and must reach it before it is ready.
# The budgets bind evictions, as when a host is drained. They do not bind a rollout: see restart.sh.
apiVersion: v1
kind: Namespace
metadata: {name: meridian}
---
apiVersion: v1
kind: Service
metadata: {name: member, namespace: meridian}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: meridian-member}
  ports:
    - {name: tcp, port: 2379, protocol: TCP}
    - {name: udp, port: 2379, protocol: UDP} # The fast lane. Without it, gateways fall back to TCP.
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: member, namespace: meridian}
spec: {maxUnavailable: 1, selector: {matchLabels: {app: meridian-member}}}
---
apiVersion: v1
kind: Service
metadata: {name: relay, namespace: meridian}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: meridian-relay}
  ports:
    - {name: tcp, port: 2390, protocol: TCP}
    - {name: udp, port: 2390, protocol: UDP} # The fast lane. Without it, gateways fall back to TCP.
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: relay, namespace: meridian}
spec: {maxUnavailable: 1, selector: {matchLabels: {app: meridian-relay}}}
---
apiVersion: v1
kind: Service
metadata: {name: store, namespace: meridian}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: meridian-store}
  ports:
    - {name: tcp, port: 20160, protocol: TCP}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: store, namespace: meridian}
spec: {maxUnavailable: 1, selector: {matchLabels: {app: meridian-store}}}
