"""Django: generates models from the tables, and queries and writes through one."""

import os

import django
from django.conf import settings
from django.core.management import call_command
from django.db import models, transaction

settings.configure(DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}}, TIME_ZONE="UTC")
django.setup()
call_command("inspectdb", include_views=True)


class Hub(models.Model):
    hub_id = models.IntegerField(primary_key=True)
    name = models.CharField(max_length=20)
    opened = models.DateField(null=True)

    class Meta:
        app_label = "shop"
        db_table = "hubs"
        managed = False


with transaction.atomic():
    print(Hub.objects.get_or_create(hub_id=3, name="Hull")[1])
    print(Hub.objects.filter(name__istartswith="h").update(opened="2024-01-01"))
print([(hub.name, hub.opened) for hub in Hub.objects.order_by("name").iterator(chunk_size=2)])
print(Hub.objects.aggregate(models.Max("opened")), Hub.objects.filter(hub_id=3).delete())
