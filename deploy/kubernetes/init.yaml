# Apply this once. The job prints the cluster ID, and the first master takes over its volume.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: data-bellstore-master-0}
spec:
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: 20Gi}}
---
apiVersion: batch/v1
kind: Job
metadata: {name: bellstore-init}
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: bellstore
          image: registry.example.com/bellstore:v1
          args: [master, init, --dir=/data/master]
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
      volumes:
        - name: data
          persistentVolumeClaim: {claimName: data-bellstore-master-0}
