# docs/kubernetes.md has the steps.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [masters.yaml, servers.yaml, gateways.yaml]
images:
  - {name: bellstore, newName: registry.example.com/bellstore, newTag: v1}
patches:
  - {path: pod.yaml, target: {kind: StatefulSet|Deployment}}
