# In an unpacked release:
#   docker build -f deploy/Dockerfile -t causeline:0.8.0 .
FROM debian:12
# curl is for the readiness probe.
RUN apt-get update \
  && apt-get install -y --no-install-recommends openjdk-17-jre-headless curl \
  && rm -rf /var/lib/apt/lists/* \
  && install -d -o 10001 -g 10001 /var/lib/causeline
# By name, so that credentials which were made in this folder stay out of the image.
COPY lib /opt/causeline/lib
COPY causeline causeline-agent.jar LICENSE *.options *.directives /opt/causeline/
# Monitors start sooner from this cache.
RUN /opt/causeline/causeline warm-up
USER 10001:10001
VOLUME /var/lib/causeline
EXPOSE 7400-7403
ENTRYPOINT ["/opt/causeline/causeline"]
