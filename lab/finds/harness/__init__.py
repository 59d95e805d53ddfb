"""What the finds' scripts share. ../README.md says which file has which job."""
