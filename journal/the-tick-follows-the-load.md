# The tick follows the load
