<?xml version="1.0"?>
<adios-config>
  <io name="output">
    <!-- With type="BP5", the same program writes the file heat.bp. -->
    <engine type="rostrum">
      <parameter key="Stream" value="heat"/>
      <parameter key="ReaderGroups" value="spectrum"/>
    </engine>
  </io>
</adios-config>
