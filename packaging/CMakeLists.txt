# The rules of `cmake --install`, and the Debian package that CPack builds from them.
include(GNUInstallDirs)
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME runtime)
set(CMAKE_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)

install(TARGETS fstore)
install(FILES ../README.md ../CHANGELOG.md ../LICENSE TYPE DOC)
install(DIRECTORY ../docs TYPE DOC)
install(FILES fstore.conf environment DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME fstore.conf)

# Further arguments are lines of the unit's [Service] section.
function(fstore_install_unit subcommand description)
  list(JOIN ARGN "\n" settings)
  configure_file(fstore.service.in fstore-${subcommand}.service @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/fstore-${subcommand}.service DESTINATION lib/systemd/system)
endfunction()

set(reload "ExecReload=/bin/sh -c 'kill -HUP $MAINPID'")
fstore_install_unit(primary "primary" CacheDirectory=fstore/primary ${reload})
fstore_install_unit(follower "read replica" CacheDirectory=fstore/follower ${reload})
fstore_install_unit(router "router" ${reload})
fstore_install_unit(log-node "log node" StateDirectory=fstore/log-node ${reload})
fstore_install_unit(page-store "local object store" StateDirectory=fstore/page-store)

# Only the package writes to /etc, because dpkg keeps an edited file and `cmake --install` would replace it.
set(debian_only COMPONENT debian EXCLUDE_FROM_ALL)
install(FILES fstore.conf DESTINATION /etc/fstore ${debian_only})
install(FILES environment DESTINATION /etc/fstore PERMISSIONS OWNER_READ OWNER_WRITE ${debian_only})
file(ARCHIVE_CREATE OUTPUT ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz PATHS ${PROJECT_SOURCE_DIR}/CHANGELOG.md
     FORMAT raw COMPRESSION GZip COMPRESSION_LEVEL 9)
install(FILES debian/copyright ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz TYPE DOC ${debian_only})

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "fstore maintainers <fstore@example.invalid>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "key-value database on shared object storage")
set(CPACK_PACKAGE_DESCRIPTION "One primary takes the writes, and any number of followers serve reads over the
Redis protocol. An S3 bucket holds the database.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_ALL runtime debian)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "ca-certificates, systemd-standalone-sysusers | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS python3-botocore)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS redis-tools)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA conffiles postinst prerm postrm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/debian/)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_OUTPUT_CONFIG_FILE ${PROJECT_BINARY_DIR}/CPackConfig.cmake)
include(CPack)
