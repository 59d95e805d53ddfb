# UNTESTED: this image has not been built. In an unpacked release:
#   docker build -f deploy/Dockerfile -t causeline:0.1.0 .
FROM eclipse-temurin:17-jre
COPY . /opt/causeline
RUN install -d -o 10001 -g 10001 /var/lib/causeline
USER 10001:10001
VOLUME /var/lib/causeline
EXPOSE 7400-7403
ENTRYPOINT ["/opt/causeline/causeline"]
