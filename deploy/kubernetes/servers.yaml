apiVersion: v1
kind: Service
metadata: {name: bellstore-server}
spec:
  clusterIP: None
  # A node becomes ready only after it has reached the others.
  publishNotReadyAddresses: true
  selector: {app: bellstore-server}
  ports: [{name: bellstore, port: 9310}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: bellstore-server}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: bellstore-server}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: bellstore-server}
spec:
  replicas: 16
  serviceName: bellstore-server
  podManagementPolicy: Parallel
  # Readiness does not show whether the next stop is safe, but "bellstore check-stop" does.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {app: bellstore-server}}
  template:
    metadata: {labels: {app: bellstore-server}}
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: bellstore-server}}
      containers:
        - name: bellstore
          image: bellstore
          args: [server]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - {name: BELLSTORE_LISTEN, value: "0.0.0.0:9310"}
            - {name: BELLSTORE_ADVERTISE, value: "$(POD_NAME).bellstore-server.$(NAMESPACE).svc:9310"}
            - name: BELLSTORE_MASTERS
              value: >-
                bellstore-master-0.bellstore-master.$(NAMESPACE).svc:9300
                bellstore-master-1.bellstore-master.$(NAMESPACE).svc:9300
                bellstore-master-2.bellstore-master.$(NAMESPACE).svc:9300
            # For several disks, add a claim for each, and separate their directories with colons.
            - {name: BELLSTORE_DIR, value: /data/server}
            - {name: STATE_DIRECTORY, value: /state}
            # Each machine is a failure domain. For racks, use one StatefulSet each, with a nodeSelector and a fixed name here.
            - name: BELLSTORE_RACK
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          ports: [{name: bellstore, containerPort: 9310}]
          resources: {requests: {cpu: 2}, limits: {memory: 16Gi}}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: state, mountPath: /state}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 4Ti}}
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 1Gi}}
