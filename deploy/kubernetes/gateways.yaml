apiVersion: v1
kind: Service
metadata: {name: bellstore-gateway}
spec:
  selector: {app: bellstore-gateway}
  ports: [{name: bellstore, port: 9380}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: bellstore-gateway}
spec:
  replicas: 2
  selector: {matchLabels: {app: bellstore-gateway}}
  template:
    metadata: {labels: {app: bellstore-gateway}}
    spec:
      containers:
        - name: bellstore
          image: bellstore
          args: [gateway]
          env:
            - {name: BELLSTORE_LISTEN, value: "0.0.0.0:9380"}
            - {name: BELLSTORE_ENDPOINTS, value: "bellstore-master:9300,bellstore-server:9310"}
          ports: [{name: bellstore, containerPort: 9380}]
          resources: {requests: {cpu: 2}, limits: {memory: 4Gi}}
