"""Cinder's API, scheduler and volume services in one process, which its fake transport needs.

    python -m tests.services --config-file FILE
"""

from cinder import monkey_patch

monkey_patch.patch()

import sys
import time

from cinder import i18n

i18n.enable_lazy()

from cinder import coordination, objects, rpc, service, version
from cinder.common import config
from oslo_log import log

objects.register_all()
config.CONF(sys.argv[1:], project="cinder", version=version.version_string())
log.setup(config.CONF, "cinder")
coordination.COORDINATOR.start()
rpc.init(config.CONF)

service.Service.create(binary="cinder-scheduler").start()
for backend in config.CONF.enabled_backends:
    host = f"{config.CONF.host}@{backend}"
    service.Service.create(host=host, service_name=backend, binary="cinder-volume").start()
service.WSGIService("osapi_volume").start()
while True:
    time.sleep(60)
