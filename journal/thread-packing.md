# Packing connections onto few threads
