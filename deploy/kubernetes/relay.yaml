# One relay. It keeps no state, and is in a StatefulSet because gateways call it by its own name.
# deploy/README.md says how to fill in NAME and ZONE.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: NAME, namespace: meridian, labels: {app: meridian-relay}}
spec:
  serviceName: relay
  replicas: 1
  updateStrategy: {type: OnDelete} # A change takes effect through restart.sh.
  selector: {matchLabels: {app: meridian-relay, process: NAME}}
  template:
    metadata: {labels: {app: meridian-relay, process: NAME}}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532}
      nodeSelector: {topology.kubernetes.io/zone: "ZONE"}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: meridian-relay}}}
      containers:
        - name: meridian
          image: meridian
          args:
            - relay
            - --log-format=json
            - --zone=ZONE
            - --listen=0.0.0.0:2390
            - --advertise=NAME-0.relay.meridian.svc:2390
          env:
            - {name: MERIDIAN_ADDR, value: "member-a-0.member.meridian.svc:2379,member-b-0.member.meridian.svc:2379,member-c-0.member.meridian.svc:2379"}
            - {name: MERIDIAN_CERTS, value: /certs}
          ports:
            - {name: tcp, containerPort: 2390, protocol: TCP}
            - {name: udp, containerPort: 2390, protocol: UDP}
          readinessProbe: # The kubelet has no client certificate, so the probe runs inside the pod.
            exec: {command: [/meridian, ready, "127.0.0.1:2390"]}
            periodSeconds: 5
            timeoutSeconds: 5
          resources: {requests: {cpu: "2", memory: 1Gi}} # No CPU limit: a throttled process is a frozen one.
          volumeMounts:
            - {name: certs, mountPath: /certs, readOnly: true}
      volumes:
        - {name: certs, secret: {secretName: NAME-certs}}
