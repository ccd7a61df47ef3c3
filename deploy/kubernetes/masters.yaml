apiVersion: v1
kind: Service
metadata: {name: bellstore-master}
spec:
  clusterIP: None
  # A node becomes ready only after it has reached the others.
  publishNotReadyAddresses: true
  selector: {app: bellstore-master}
  ports: [{name: bellstore, port: 9300}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: bellstore-master}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: bellstore-master}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: bellstore-master}
spec:
  replicas: 3
  serviceName: bellstore-master
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: bellstore-master}}
  template:
    metadata: {labels: {app: bellstore-master}}
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: bellstore-master}}
      containers:
        - name: bellstore
          image: bellstore
          args: [master]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - {name: BELLSTORE_LISTEN, value: "0.0.0.0:9300"}
            - {name: BELLSTORE_ADVERTISE, value: "$(POD_NAME).bellstore-master.$(NAMESPACE).svc:9300"}
            - name: BELLSTORE_PEERS
              value: >-
                bellstore-master-0.bellstore-master.$(NAMESPACE).svc:9300
                bellstore-master-1.bellstore-master.$(NAMESPACE).svc:9300
                bellstore-master-2.bellstore-master.$(NAMESPACE).svc:9300
            - {name: BELLSTORE_DIR, value: /data/master}
          ports: [{name: bellstore, containerPort: 9300}]
          resources: {requests: {cpu: 2}, limits: {memory: 8Gi}}
          volumeMounts:
            - {name: data, mountPath: /data}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 20Gi}}
