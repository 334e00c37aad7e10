fstore_add_test(resp fstore_client fstore_resp)
