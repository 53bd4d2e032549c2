# One member. Each process has a StatefulSet of its own, so that its pod mounts no key but its own.
# deploy/README.md says how to fill in NAME and ZONE.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: NAME, namespace: meridian, labels: {app: meridian-member}}
spec:
  serviceName: member
  replicas: 1
  updateStrategy: {type: OnDelete} # A change takes effect through restart.sh.
  selector: {matchLabels: {app: meridian-member, process: NAME}}
  template:
    metadata: {labels: {app: meridian-member, process: NAME}}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532}
      nodeSelector: {topology.kubernetes.io/zone: "ZONE"}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: meridian-member}}}
      containers:
        - name: meridian
          image: meridian
          args:
            - serve
            - --log-format=json
            - --name=NAME
            - --zone=ZONE
            - --data=/data/member
            - --listen=0.0.0.0:2379
            - --peers=member-a=member-a-0.member.meridian.svc:2379,member-b=member-b-0.member.meridian.svc:2379,member-c=member-c-0.member.meridian.svc:2379
          env:
            - {name: MERIDIAN_ADDR, value: "member-a-0.member.meridian.svc:2379,member-b-0.member.meridian.svc:2379,member-c-0.member.meridian.svc:2379"}
            - {name: MERIDIAN_CERTS, value: /certs}
            - {name: MERIDIAN_BOOT_DIR, value: /host-memory/markers}
          ports:
            - {name: tcp, containerPort: 2379, protocol: TCP}
            - {name: udp, containerPort: 2379, protocol: UDP}
          readinessProbe: # The kubelet has no client certificate, so the probe runs inside the pod.
            exec: {command: [/meridian, ready, "127.0.0.1:2379"]}
            periodSeconds: 5
            timeoutSeconds: 5
          resources: {requests: {cpu: "4", memory: 8Gi}} # No CPU limit: a throttled process is a frozen one.
          volumeMounts:
            - {name: certs, mountPath: /certs, readOnly: true}
            - {name: data, mountPath: /data}
            - {name: host-memory, mountPath: /host-memory, subPath: meridian-NAME}
      volumes:
        - {name: certs, secret: {secretName: NAME-certs}}
        # The rollback marker must outlive the pod, or each restart counts as a reboot. It must not outlive the host's boot.
        - {name: host-memory, hostPath: {path: /dev/shm, type: Directory}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 10Gi}}}
