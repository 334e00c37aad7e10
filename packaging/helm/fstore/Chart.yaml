apiVersion: v2
name: fstore
description: A key-value database on shared object storage, with its primary, followers, log nodes and routers
version: 0.6.0
appVersion: 0.6.0
