# UNTESTED: this image has not been built. In an unpacked release:
#   docker build -f deploy/Dockerfile -t causeline:0.1.0 .
FROM eclipse-temurin:17-jre
# Files are named, since credentials may have been made in this folder.
COPY causeline causeline-agent.jar *.options *.directives LICENSE /opt/causeline/
COPY lib /opt/causeline/lib
RUN install -d -o 10001 -g 10001 /var/lib/causeline
USER 10001:10001
VOLUME /var/lib/causeline
EXPOSE 7400-7403
ENTRYPOINT ["/opt/causeline/causeline"]
