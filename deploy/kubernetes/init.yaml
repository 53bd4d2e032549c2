# Founds the cluster. Run it once, by hand: kubectl create -f deploy/kubernetes/init.yaml
#
# It must never run by itself. On members that had all lost their disks it would found a new cluster,
# where `meridian restore` is needed. So it is a bare pod, which Kubernetes neither restarts nor
# replaces, and it has a generated name, which `kubectl apply` refuses.
apiVersion: v1
kind: Pod
metadata: {generateName: init-, namespace: meridian}
spec:
  restartPolicy: Never
  securityContext: {runAsNonRoot: true, fsGroup: 65532}
  containers:
    - name: init
      image: meridian
      args:
        - init
        - --certs=/certs
        - --addr=member-a-0.member.meridian.svc:2379,member-b-0.member.meridian.svc:2379,member-c-0.member.meridian.svc:2379
      volumeMounts: [{name: certs, mountPath: /certs, readOnly: true}]
  volumes: [{name: certs, secret: {secretName: init-certs}}]
