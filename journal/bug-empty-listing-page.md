# An empty first page of a listing

S3 may return a page without objects and with a continuation token. Some callers read only the first page. Behind a proxy that inserted such a page, a primary
created a database in a prefix that lacked only its `root`, and its garbage collector could then delete the other objects. `fstore copy` accepted an occupied destination.
A client with a key namespace can produce such a page itself, because it filters out the objects of other namespaces.

Adding a loop to each caller would have left the mistake available, and ten copies of that loop existed already. Skipping empty pages in the S3 client
would not help a caller that needs the second object. So `ObjectStore::list_page` is private, and `visit_pages` is its only caller.
