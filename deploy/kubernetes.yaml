# Three members, two relays and six storage nodes, with mutual TLS. deploy/README.md says how to make
# the secrets, and how to found the cluster.
#
# A pod is ready once its process has caught up, so a rollout waits for that before it stops the next
# pod. The kubelet has no client certificate, so each probe runs `meridian ready` inside the pod.
apiVersion: v1
kind: Namespace
metadata: {name: meridian}
---
# Headless: clients and peers call each pod by name, and must reach it before it is ready.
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
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: member, namespace: meridian}
spec:
  serviceName: member
  replicas: 3
  podManagementPolicy: Parallel # A new group forms only when all its members are present.
  minReadySeconds: 10
  selector: {matchLabels: {app: meridian-member}}
  template:
    metadata: {labels: {app: meridian-member}}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 65532}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: meridian-member}}}
      containers:
        - name: member
          image: meridian
          args:
            - serve
            - --log-format=json
            - --name=$(POD)
            - --data=/data/member
            - --listen=0.0.0.0:2379
            - --peers=member-0=member-0.member.meridian.svc:2379,member-1=member-1.member.meridian.svc:2379,member-2=member-2.member.meridian.svc:2379
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: MERIDIAN_CERTS, value: /certs}
            - {name: MERIDIAN_BOOT_DIR, value: /boot-memory}
          ports:
            - {name: tcp, containerPort: 2379, protocol: TCP}
            - {name: udp, containerPort: 2379, protocol: UDP}
          readinessProbe:
            exec: {command: [/meridian, ready, "127.0.0.1:2379"]}
            periodSeconds: 5
            timeoutSeconds: 5
          # No CPU limit: a throttled leader is a frozen one.
          resources: {requests: {cpu: "4", memory: 2Gi}}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: boot-memory, mountPath: /boot-memory}
            - {name: certs, mountPath: /certs, readOnly: true}
      volumes:
        # Must be memory: a rollback marker that can be restored with the data cannot expose a restored disk.
        - {name: boot-memory, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        - {name: certs, secret: {secretName: member-certs}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 10Gi}}}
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
    - {name: udp, port: 2390, protocol: UDP}
---
# A relay keeps no state. It is in a StatefulSet because gateways call each relay by its own name.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: relay, namespace: meridian}
spec:
  serviceName: relay
  replicas: 2
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {app: meridian-relay}}
  template:
    metadata: {labels: {app: meridian-relay}}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 65532}
      containers:
        - name: relay
          image: meridian
          args:
            - relay
            - --log-format=json
            - --listen=0.0.0.0:2390
            - --advertise=$(POD).relay.meridian.svc:2390
            - --addr=member-0.member.meridian.svc:2379,member-1.member.meridian.svc:2379,member-2.member.meridian.svc:2379
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: MERIDIAN_CERTS, value: /certs/$(POD)}
          ports:
            - {name: tcp, containerPort: 2390, protocol: TCP}
            - {name: udp, containerPort: 2390, protocol: UDP}
          readinessProbe:
            exec: {command: [/meridian, ready, "127.0.0.1:2390"]}
            periodSeconds: 5
            timeoutSeconds: 5
          resources: {requests: {cpu: "2", memory: 512Mi}}
          volumeMounts:
            - {name: certs, mountPath: /certs, readOnly: true}
      volumes:
        - name: certs
          projected:
            sources:
              - secret: {name: relay-0-certs, items: [{key: ca.crt, path: relay-0/ca.crt}, {key: tls.crt, path: relay-0/tls.crt}, {key: tls.key, path: relay-0/tls.key}]}
              - secret: {name: relay-1-certs, items: [{key: ca.crt, path: relay-1/ca.crt}, {key: tls.crt, path: relay-1/tls.crt}, {key: tls.key, path: relay-1/tls.key}]}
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
  ports: [{name: tcp, port: 20160}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: store, namespace: meridian}
spec:
  serviceName: store
  replicas: 6
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector: {matchLabels: {app: meridian-store}}
  template:
    metadata: {labels: {app: meridian-store}}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 65532}
      containers:
        - name: store
          image: meridian
          command: [/meridian-store]
          args:
            - --log-format=json
            - --data=/data/store
            - --listen=0.0.0.0:20160
            - --advertise=$(POD).store.meridian.svc:20160
            - --addr=member-0.member.meridian.svc:2379,member-1.member.meridian.svc:2379,member-2.member.meridian.svc:2379
            - --labels=host=$(HOST)
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: MERIDIAN_CERTS, value: /certs/$(POD)}
            - {name: MERIDIAN_BOOT_DIR, value: /boot-memory}
          ports: [{name: tcp, containerPort: 20160}]
          readinessProbe:
            exec: {command: [/meridian, ready, "127.0.0.1:20160"]}
            periodSeconds: 5
            timeoutSeconds: 5
          resources: {requests: {cpu: "2", memory: 2Gi}}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: boot-memory, mountPath: /boot-memory}
            - {name: certs, mountPath: /certs, readOnly: true}
      volumes:
        - {name: boot-memory, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        # A storage node speaks only for itself, so each has a certificate of its own.
        - name: certs
          projected:
            sources:
              - secret: {name: store-0-certs, items: [{key: ca.crt, path: store-0/ca.crt}, {key: tls.crt, path: store-0/tls.crt}, {key: tls.key, path: store-0/tls.key}]}
              - secret: {name: store-1-certs, items: [{key: ca.crt, path: store-1/ca.crt}, {key: tls.crt, path: store-1/tls.crt}, {key: tls.key, path: store-1/tls.key}]}
              - secret: {name: store-2-certs, items: [{key: ca.crt, path: store-2/ca.crt}, {key: tls.crt, path: store-2/tls.crt}, {key: tls.key, path: store-2/tls.key}]}
              - secret: {name: store-3-certs, items: [{key: ca.crt, path: store-3/ca.crt}, {key: tls.crt, path: store-3/tls.crt}, {key: tls.key, path: store-3/tls.key}]}
              - secret: {name: store-4-certs, items: [{key: ca.crt, path: store-4/ca.crt}, {key: tls.crt, path: store-4/tls.crt}, {key: tls.key, path: store-4/tls.key}]}
              - secret: {name: store-5-certs, items: [{key: ca.crt, path: store-5/ca.crt}, {key: tls.crt, path: store-5/tls.crt}, {key: tls.key, path: store-5/tls.key}]}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 100Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: store, namespace: meridian}
spec: {maxUnavailable: 1, selector: {matchLabels: {app: meridian-store}}}
