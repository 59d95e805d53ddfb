# Attaches the agent to a Deployment whose container is named "app", with no new image:
#   kubectl patch deployment YOURS --patch-file agent-patch.yaml
# It replaces that container's JAVA_TOOL_OPTIONS, so first add any that you have to the value below.
# The container's memory limit must exceed the heap by 242 MB, or the node is a gap: see docs/agent.md.
spec:
  template:
    spec:
      initContainers:
        - name: causeline-agent
          image: causeline:0.6.0
          command: [cp, /opt/causeline/causeline-agent.jar, /causeline/]
          # Without equal requests and limits here, a Guaranteed pod would become Burstable, and be killed sooner.
          resources:
            requests: {cpu: 100m, memory: 32Mi}
            limits: {cpu: 100m, memory: 32Mi}
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            seccompProfile: {type: RuntimeDefault}
          volumeMounts:
            - {name: causeline, mountPath: /causeline}
      containers:
        - name: app
          env:
            - name: CAUSELINE_POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: CAUSELINE_POD_UID
              valueFrom:
                fieldRef: {fieldPath: metadata.uid}
            - name: JAVA_TOOL_OPTIONS
              value: -javaagent:/causeline/causeline-agent.jar=monitors=causeline-0.causeline:7400+causeline-1.causeline:7400+causeline-2.causeline:7400+causeline-3.causeline:7400+causeline-4.causeline:7400,name=$(CAUSELINE_POD),credentials=/causeline-credentials,spool=/causeline/spool,container=$(CAUSELINE_POD_UID)/app
          volumeMounts:
            - {name: causeline, mountPath: /causeline}
            - {name: causeline-credentials, mountPath: /causeline-credentials, readOnly: true}
      volumes:
        - {name: causeline, emptyDir: {}}
        - name: causeline-credentials
          # Without the secret the application runs unwatched, and the agent says so and waits for it.
          secret: {secretName: causeline-agent, optional: true}
