# What the pods of all roles share.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: any}
spec:
  template:
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: bellstore
          env:
            - name: BELLSTORE_CLUSTER_ID
              valueFrom: {configMapKeyRef: {name: bellstore, key: cluster-id}}
            - {name: BELLSTORE_KEY_FILE, value: /etc/bellstore/cluster.key}
          readinessProbe:
            httpGet: {path: /readyz, port: bellstore, scheme: HTTPS}
            periodSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: key, mountPath: /etc/bellstore, readOnly: true}
      volumes:
        - name: key
          secret: {secretName: bellstore, defaultMode: 0440}
