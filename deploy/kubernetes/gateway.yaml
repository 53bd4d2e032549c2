# Your gateway, with the agent as its sidecar. Only the agent gets the certificate. Set the gateway's image, and
# fill in NAME and ZONE as deploy/README.md says. It needs Kubernetes 1.29 or later.
apiVersion: apps/v1
kind: Deployment
metadata: {name: NAME, namespace: meridian, labels: {app: gateway}}
spec:
  selector: {matchLabels: {app: gateway, process: NAME}}
  template:
    metadata: {labels: {app: gateway, process: NAME}}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532} # This group can open the socket.
      nodeSelector: {topology.kubernetes.io/zone: "ZONE"}
      initContainers:
        - name: meridian
          image: meridian
          restartPolicy: Always # A sidecar starts before the gateway, and stops after it.
          args: [agent, --log-format=json, --zone=ZONE, --state-dir=/state]
          env:
            - {name: MERIDIAN_ADDR, value: "member-a-0.member.meridian.svc:2379,member-b-0.member.meridian.svc:2379,member-c-0.member.meridian.svc:2379"}
            - {name: MERIDIAN_CERTS, value: /certs}
          resources: {requests: {cpu: 200m, memory: 64Mi}} # No CPU limit: a throttled process is a frozen one.
          volumeMounts:
            - {name: certs, mountPath: /certs, readOnly: true}
            - {name: socket, mountPath: /run/meridian-agent}
            - {name: state, mountPath: /state}
      containers:
        - name: gateway
          image: your-gateway
          volumeMounts:
            - {name: socket, mountPath: /run/meridian-agent, readOnly: true}
      volumes:
        - {name: certs, secret: {secretName: NAME-certs}}
        - {name: socket, emptyDir: {medium: Memory}}
        - {name: state, emptyDir: {}}
