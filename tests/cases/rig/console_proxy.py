"""A console behind nginx, set up as its guide says."""

import json
import subprocess

from . import until
from .member import PASSWORD, Phone

URL = "https://localhost:8443"
NGINX = """daemon off; master_process off; pid pid; events {{}}
http {{
    access_log off; client_body_temp_path a; proxy_temp_path b; fastcgi_temp_path c; uwsgi_temp_path d; scgi_temp_path e;
    server {{
        listen 127.0.0.1:8443 ssl; ssl_certificate chain.pem; ssl_certificate_key key.pem;
        # The two lines of console.md.
        location / {{ proxy_pass {upstream}; proxy_set_header Host $http_host; client_max_body_size 8g; {more} }}
    }}
}}
"""


def console_behind_nginx(hall, upstream="http://127.0.0.1:8600", more=""):
    """Returns the first officer's tab."""
    (folder := hall.dir / ".nginx").mkdir()
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key.pem -out chain.pem"
    subprocess.run(request.split(), cwd=folder, check=True, capture_output=True)
    (folder / "nginx.conf").write_text(NGINX.format(upstream=upstream, more=more))
    hall.running["nginx"] = subprocess.Popen(["nginx", "-p", folder, "-e", "error.log", "-c", "nginx.conf"], start_new_session=True)
    command = [hall.parmix, "console", "--json", "--url", URL, "--behind-proxy"]
    hall.running["console"] = subprocess.Popen(command, cwd=hall.dir, stdout=subprocess.PIPE, start_new_session=True)
    link = json.loads(hall.running["console"].stdout.readline())["link"]
    until("nginx", (folder / "pid").exists)
    return join(hall, link, "Olive")


def join(hall, link, name=None):
    tab = Phone(hall.browser.new_context(ignore_https_errors=True), link).sees("Choose a password")
    if name:
        tab.page.get_by_label("Your name").fill(name)
    for field in tab.page.locator("input[type=password]").all():
        field.fill(PASSWORD)
    tab.page.keyboard.press("Enter")
    return tab.sees("Sign out")
